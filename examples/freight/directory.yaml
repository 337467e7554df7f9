instances:
  - {name: booking-1, service: booking, address: "127.0.0.1:7201", admin_address: "127.0.0.1:7301"}
  - {name: trucks-1, service: trucks, address: "127.0.0.1:7202", admin_address: "127.0.0.1:7302", shards: 0-511}
  - {name: trucks-2, service: trucks, address: "127.0.0.1:7203", admin_address: "127.0.0.1:7303", shards: 512-1023}
  - {name: payments-1, service: payments, address: "127.0.0.1:7204", admin_address: "127.0.0.1:7304"}
  - {name: docks-1, service: docks, address: "127.0.0.1:7205", admin_address: "127.0.0.1:7305"}
