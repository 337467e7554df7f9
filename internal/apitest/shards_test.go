package apitest_test

import (
	"fmt"

	"github.com/gulmarfreight/callkernel"
)

func ExampleGetShard() {
	fmt.Println(callkernel.GetShard("abc"), "of", callkernel.ShardCount)
	// Output: 409 of 1024
}
