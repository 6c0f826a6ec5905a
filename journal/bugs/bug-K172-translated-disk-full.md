# K172: a full disk was not recognized in another language

- **Found by** an independent tester (a model), on 61d18a1.
- **How it showed.** With `LANGUAGE=de`, a full disk gave `internal` and exit status 1, and a full storage node could become `disk_fault`.
- **Cause.** Java shows an I/O error's cause only as the C library's message, which was translated.
- **Fix.** The launcher sets `LANGUAGE=C`, which glibc prefers to every other locale variable for messages. The command line also recognizes an exceeded quota.
- **Cost.** None; Kelvin's own messages are English.
- **Test.** `test_nodes_get_untranslated_system_errors`.
- **Rerun.** The tester's script passes.

## Retest

An independent tester (a model): On c59ad42c, the fix held for one full disk under `LANGUAGE=de`.
