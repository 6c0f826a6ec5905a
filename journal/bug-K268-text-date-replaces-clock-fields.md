# K268: text date replaces clock fields (open)

- **Found by** an independent tester (a model), on eb023f09.
- **How it shows.** A text date named `time` replaces the fields `hour` and `minute` with midnight.
- **Cause**, from the code. `TimeFinder.findTextTime` accepts a declared text without checking that it has a time of day.
- **Fix.** None has been tried.
- **Test.** `tests/known_bugs/scripts/k268_text_date_replaces_clock_fields.py`, expected to fail.
