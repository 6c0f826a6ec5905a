# K1347: distant longitude codes, and stale ranges of 8 or 32 bits (open)

- **Found by** a developer (a model). It is the rest of [K1317](bug-K1317-adjacent-longitude-codes.md) and [K1318](bug-K1318-range-of-repacked-uint16.md).
- **How it shows.** Among longitudes of 5 to 30, the codes -327.68 and -300 are read as positions. A repacked int8, uint8, int32 or uint32 that fills its type loses 31 of 80 values to its stale range.
- **Cause.** Values beyond the limits that are over 0.05° apart count as another convention, such as -280 to 80. `StaleRanges` recognizes automatic packing only in 16 bits.
- **Why it is open.** A wider rule would refuse sparse stations in such a convention, and ordinary products that fill their bytes with classes and codes. The rule for 32 bits was not attempted.
- **Tests.** `ValidReadingsTest.refusesDistantLongitudeCodes` and `refusesRangeOfOtherRepackedTypes`, expected to fail.
