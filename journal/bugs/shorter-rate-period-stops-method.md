# A shorter period stopped a rate-limited method

- **Found by:** a model tester, with `control/shorter-rate-period-stops-method`.
- **Symptom:** After a deploy from 36,000 permits per hour to 10 per second, no call started for an hour.
- **Cause:** The stored charges kept the remaining time of the old period, and exceeded the new share.
- **Fix:** A stored charge lasts at most as long as a charge of the new rate can: the validity of a grant, the margin and one cooldown. No charge of an unchanged rate exceeds that.
- **Not changed:** A release without the limit does not age its charges. Adding the limit again can therefore lower the rate for one period, but never raises it.
- **Test:** `TestShorterPeriodEndsTheChargesOfTheLongerOne`, on the randomized fleet of limiters.
