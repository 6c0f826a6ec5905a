/** What the queries on a node share, and what each has by itself. */
package io.kelvin.executor.session;
