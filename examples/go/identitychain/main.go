// Identitychain prints the segments of the person that a cookie belongs to.
package main

import (
	"errors"
	"fmt"
	"log"
	"os"

	"example/gateway"
)

const maxAttempts = 10

// findSegments looks up the cookie's person id, then that id's segments in the same version.
func findSegments(address string, cookie []byte) (gateway.LookupResult, error) {
	for attempt := 0; attempt < maxAttempts; attempt++ {
		person, err := gateway.FetchKey(address, "cookies", cookie, gateway.CurrentVersion)
		if err != nil || !person.IsPresent {
			return person, err
		}
		segments, err := gateway.FetchKey(address, "segments", person.Value, person.Version)
		if errors.Is(err, gateway.ErrVersionGone) {
			continue // The dataset flipped, so the person id is out of date.
		}
		return segments, err
	}
	return gateway.LookupResult{}, fmt.Errorf("the dataset flipped during each of %d attempts", maxAttempts)
}

func main() {
	if len(os.Args) != 3 {
		log.Fatal("Usage: identitychain HOST:PORT COOKIE")
	}
	address, cookie := os.Args[1], os.Args[2]
	result, err := findSegments(address, []byte(cookie))
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("version %d: %s = %s\n", result.Version, cookie, result.FormatValue())
}
