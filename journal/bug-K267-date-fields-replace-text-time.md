# K267: date fields replace text time (open)

- **Found by** an independent tester (a model), on eb023f09.
- **How it shows.** Fields `year`, `month` and `day` beside an unlisted text `time_utc` give midnight.
- **Cause**, from the code. `TimeFinder.preferStatedTime` considers only listed texts, and only beside scalar fields.
- **Fix.** None has been tried.
- **Test.** `tests/known_bugs/scripts/k267_date_fields_replace_text_time.py`, expected to fail.
