CREATE TABLE IF NOT EXISTS trucks (
    name         TEXT PRIMARY KEY,
    free_pallets INTEGER NOT NULL
);

-- One row per hold, and one with negative pallets per release.
CREATE TABLE IF NOT EXISTS holds (
    booking TEXT NOT NULL,
    truck   TEXT NOT NULL,
    pallets INTEGER NOT NULL
);
