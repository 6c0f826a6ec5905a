package io.kelvin.testing;

import static org.junit.jupiter.api.Assumptions.assumeFalse;

/** Marks the tests of the README's known issues as expected to fail. */
public final class KnownBugs {
  private KnownBugs() {}

  /**
   * Reports the test as skipped if {@code isPresent}. Call it after the test's assertions, so that
   * any other failure still fails the test.
   */
  public static void expectFailure(String bugId, boolean isPresent, String description) {
    String message = "XFAIL " + bugId + ": " + description;
    if (isPresent) {
      System.out.println(message);
    }
    assumeFalse(isPresent, message);
  }
}
