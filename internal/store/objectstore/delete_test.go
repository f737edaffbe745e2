package objectstore_test

import (
	"encoding/xml"
	"fmt"
	"net/http"
	"path"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/contextutil"
)

func TestDeleteRepeatsOnlyTheFailedKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var batches [][]string
		client := openInterceptedStore(t, staticKeys, func(writer http.ResponseWriter, request *http.Request) {
			if request.Method != http.MethodPost {
				return
			}
			var document struct {
				Keys []string `xml:"Object>Key"`
			}
			assert.NoError(t, xml.NewDecoder(request.Body).Decode(&document))
			batches = append(batches, document.Keys)
			fmt.Fprint(writer, "<DeleteResult>")
			for index := 99; index < len(document.Keys); index += 100 {
				fmt.Fprintf(writer, "<Error><Key>%s</Key><Code>InternalError</Code></Error>", document.Keys[index])
			}
			fmt.Fprint(writer, "</DeleteResult>")
		})
		var keys []string
		for index := range 200 {
			keys = append(keys, fmt.Sprint("key-", index))
		}
		require.NoError(t, client.Delete(t.Context(), keys...))
		require.Equal(t, [][]string{{batches[0][99], batches[0][199]}}, batches[1:])
	})
}

// A store answers a batch only after its last key, so a batch that outlasts ProgressTimeout fails in every attempt.
func TestDeleteSucceedsOnAStoreThatDeletesTwentyKeysASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var deleted sync.Map
		client := openInterceptedStore(t, staticKeys, func(writer http.ResponseWriter, request *http.Request) {
			var document struct {
				Keys []string `xml:"Object>Key"`
			}
			assert.NoError(t, xml.NewDecoder(request.Body).Decode(&document))
			if contextutil.Sleep(request.Context(), time.Duration(len(document.Keys))*50*time.Millisecond) {
				for _, key := range document.Keys {
					deleted.Store(path.Base(key), true)
				}
				fmt.Fprint(writer, "<DeleteResult/>")
			}
		})
		var keys []string
		for index := range 1000 {
			keys = append(keys, fmt.Sprint("key-", index))
		}
		require.NoError(t, client.Delete(t.Context(), keys...))
		for _, key := range keys {
			_, isDeleted := deleted.Load(key)
			require.True(t, isDeleted, key)
		}
	})
}
