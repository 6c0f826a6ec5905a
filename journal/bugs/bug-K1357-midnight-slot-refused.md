# K1357: the midnight file of a series of slots was refused

- **Found by** an independent tester (a model). The fix of [K1320](bug-K1320-swath-subset-at-midnight.md) had caused it.
- **How it showed.** A geostationary scan with the nominal time 00:00 and a coverage from 00:00:21 to 00:09:52 was refused as ambiguous. The other slots were accepted.
- **Cause.** Any coverage that started a second after the midnight excluded it.
- **Fix.** A coverage that ends within 30 minutes of the midnight belongs to it.
- **Rejected.** A limit on the start alone. An orbit that starts at 00:05 would be stored up to an hour early.
- **Test.** The cases of `layout-cases.jsonl` that start at 00:00:21 fail without the fix.
