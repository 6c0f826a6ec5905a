# K818: Text times ignore the file's time zone

- **Found by.** An independent tester (a model), as a lead.
- **How it shows.** Texts without a zone are read as UTC beside a global `time_zone`, as in 0.6.0.
- **Cause.** Only a text variable's own attribute applies.
- **Open.** The attribute may only describe the site, and no flag states the zone of a text, so a refusal would have no command.
- **Test.** `test_text_times_have_the_zone_of_the_file`, expected to fail.
