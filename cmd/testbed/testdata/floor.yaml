duration: 2s
drain_timeout: 4s
services:
  - {name: booking, instances: 3}
  - {name: trucks, instances: 3, keyed: true}
loads:
  - {rate: 100}
