-- name: AddTruck :exec
INSERT INTO trucks (name, free_pallets) VALUES (?, ?) ON CONFLICT DO NOTHING;

-- name: SubtractPallets :one
UPDATE trucks SET free_pallets = free_pallets - sqlc.arg(pallets) WHERE name = sqlc.arg(name) RETURNING free_pallets;

-- name: InsertHold :exec
INSERT INTO holds (booking, truck, pallets) VALUES (?, ?, ?);
