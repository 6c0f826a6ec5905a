package io.kelvin.fakes;

import org.opentest4j.AssertionFailedError;
import org.opentest4j.TestAbortedException;

/** Marks the tests of open bugs as expected to fail. */
public final class KnownBugs {
  /** The test runner tells an expected failure from other skips by this type. */
  private static final class ExpectedFailure extends TestAbortedException {
    ExpectedFailure(String message) {
      super(message);
    }
  }

  private KnownBugs() {}

  /**
   * Reports the test as skipped if {@code isPresent}, and fails it otherwise. Call it after the
   * test's assertions, so that any other failure still fails the test.
   */
  public static void expectFailure(String bugId, boolean isPresent, String description) {
    if (!isPresent) {
      throw new AssertionFailedError(
          bugId + " did not occur; if it is fixed, replace expectFailure with an assertion");
    }
    String message = "XFAIL " + bugId + ": " + description;
    System.out.println(message);
    throw new ExpectedFailure(message);
  }
}
