# A limit on a node's share of the readings

## Problem

On 200 nodes the busiest node scanned 1.16 to 1.50 times the mean, for uniform input as for skewed. Stealing equalizes finishing times,
not work, and among many nodes a few are always ahead by chance.

## What was chosen

A node above 1.2 times the mean starts no more tasks, unless leaving them to the others would add more than 5% to the query's time.
