# K85: A tile id depended on the locale

- **Found by.** An independent tester (a model).
- **Symptom.** Under a missing locale a rerun stored `Zürich.nc` again, with U+FFFD in its id.
- **Cause.** The JVM fell back to ASCII, and the launcher recognized only `C` and `POSIX`.
- **Fix.** The launcher keeps only an installed locale of another encoding. The id is the name's bytes as UTF-8 in any locale; an
  undecodable name is refused.
- **Cost.** A UTF-8 name that was ingested under a Latin-1 locale gets another id.
- **Tests.** `InputFilesTest.decodesNameAsUtf8OrRefusesIt`; only the cases below test the launcher.
- **Case.** `rerun_in_missing_locale` and clients/02 pass.

## Retest

An independent tester (a model): On 4d34641, a non-ASCII name kept its acknowledgement under the C locale and a missing one.
