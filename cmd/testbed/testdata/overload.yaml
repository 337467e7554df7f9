duration: 7s
services:
  - {name: booking, instances: 1}
  - {name: trucks, instances: 1}
loads:
  - from: [booking]
    schedule: [{duration: 1s, rate: 5}, {duration: 5s, rate: 20}, {duration: 1s, rate: 5}]
