// Lookup prints the value of one key.
package main

import (
	"fmt"
	"log"
	"os"

	"example/gateway"
)

func main() {
	if len(os.Args) != 4 {
		log.Fatal("Usage: lookup HOST:PORT TABLE KEY")
	}
	address, table, key := os.Args[1], os.Args[2], os.Args[3]
	result, err := gateway.FetchKey(address, table, []byte(key), gateway.CurrentVersion)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("version %d: %s = %s\n", result.Version, key, result.FormatValue())
}
