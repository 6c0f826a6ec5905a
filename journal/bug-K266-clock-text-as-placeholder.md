# K266: clock text as placeholder (open)

- **Found by** an independent tester (a model), on eb023f09.
- **How it shows.** An unlisted scalar `utc_time` whose digits are all 0 or 9, such as 09:00:00, gives way to the start attribute.
- **Cause**, from the code. `TextTimes.isPlaceholder` is true for any text without a digit from 1 to 8.
- **Fix.** None has been tried.
- **Test.** `tests/known_bugs/scripts/k266_clock_text_as_placeholder.py`, expected to fail.
