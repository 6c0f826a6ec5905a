# K818: Text times ignore the file's time zone

- **Found by.** An independent tester (a model), as a lead.
- **How it shows.** Texts without a zone are read as UTC beside a global `time_zone`, as in 0.6.0.
- **Cause.** Only a text variable's own attribute applies.
- **Fix.** The attribute may only describe the site, so such a file is refused, with the `ncatted` command that states the variable's zone.
- **Test.** `test_text_times_need_a_zone_beside_that_of_the_file`.
