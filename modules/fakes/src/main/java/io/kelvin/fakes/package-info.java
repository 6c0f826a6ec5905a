/** A deterministic clock, network and replicated log, on which tests run production services. */
@NullMarked
package io.kelvin.fakes;

import org.jspecify.annotations.NullMarked;
