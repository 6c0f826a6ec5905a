/** The state machine of one query: scheduling, coverage and recovery. */
package io.kelvin.driver;
