package main

import (
	"os"

	ck "github.com/gulmarfreight/callkernel"
)

func init() { errDeclined = ck.Permanent(ck.NewError("declined", "no depot serves "+os.Getenv("CITY"))) }
