# `cancel-race` has a longer tail than at b445def9 (open)

- **Found by:** four seeds on four cores with `--rate-factor 0.5`. The median is better, and there is no violation.
- **Cause:** Not traced. It stays without the commit pacer and without early results. Single runs point to a change after ff37ddae.
