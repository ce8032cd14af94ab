// Package gateway looks up keys through a sidecar gateway's HTTP interface.
package gateway

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"
)

// CurrentVersion makes FetchKey read the version that the gateway currently serves.
const CurrentVersion = 0

// ErrVersionGone means that a newer version has replaced the requested one.
var ErrVersionGone = errors.New("the requested version has been replaced")

// The default transport keeps only two idle connections, too few for concurrent lookups.
var client = &http.Client{
	Timeout:   30 * time.Second,
	Transport: &http.Transport{MaxIdleConnsPerHost: 100},
}

// LookupResult is a value or an absent key, with the version that was read.
type LookupResult struct {
	Version   int64
	IsPresent bool
	Value     []byte
}

// FormatValue returns the value as text, or "(absent)".
func (result LookupResult) FormatValue() string {
	if !result.IsPresent {
		return "(absent)"
	}
	return string(result.Value)
}

// FetchKey reads key from exactly the given version. An absent key is not an error.
func FetchKey(address, table string, key []byte, version int64) (LookupResult, error) {
	keyURL := fmt.Sprintf("http://%s/v1/tables/%s/keys/%s",
		address, url.PathEscape(table), url.PathEscape(string(key)))
	if version != CurrentVersion {
		keyURL += fmt.Sprintf("?version=%d", version)
	}
	response, err := client.Get(keyURL)
	if err != nil {
		return LookupResult{}, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return LookupResult{}, err
	}

	var result LookupResult
	switch response.StatusCode {
	case http.StatusOK:
		result = LookupResult{IsPresent: true, Value: body}
	case http.StatusNotFound: // The key is absent.
	case http.StatusGone:
		return result, ErrVersionGone
	default:
		return result, fmt.Errorf("status %d: %s", response.StatusCode, body)
	}
	result.Version, err = strconv.ParseInt(response.Header.Get("Flipstore-Version"), 10, 64)
	return result, err
}
