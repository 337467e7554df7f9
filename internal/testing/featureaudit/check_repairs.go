package main

func countRows(rows []namedRow) map[namedRow]int {
	counts := map[namedRow]int{}
	for _, row := range rows {
		counts[row]++
	}
	return counts
}

func checkRepairs(c *checker) {
	if len(c.Repairs) == 0 {
		return
	}
	appliedCounts, bookingCounts, copies := countRows(c.AppliedRepairs), countRows(c.Bookings), map[string]snapshot{}
	for _, r := range c.Repairs {
		copies[r.Key] = r.Copy
		for _, name := range c.Instances {
			count := appliedCounts[namedRow{name, r.Key}]
			c.assertTrue(count == 1, "%s has applied %s %d times", name, r.Key, count)
		}
	}
	for _, name := range c.Instances {
		// Only the bookings between a copy and its deletion are gone.
		effects, isGone := c.effectsByInstance[name], map[string]bool{}
		for index, e := range effects {
			if e.Kind == deleteBookingsMethod.String() {
				for _, deleted := range effects[min(index, copies[e.Key].States[name].RowCount):index] {
					isGone[deleted.Key] = true
				}
			}
		}
		for _, e := range effects {
			if count := bookingCounts[namedRow{name, e.Key}]; e.Kind == depositMethod.String() {
				c.assertTrue(count == countIf(!isGone[e.Key]), "%s has %d bookings for %+v", name, count, e)
			}
		}
	}
	c.addFigure("%d repairs, %d bookings", len(c.Repairs), len(c.Bookings))
}
