package model

import (
	"net/url"

	"github.com/ncruces/go-sqlite3"
)

const (
	// fileSchema is the schema name of the file that visitFile attaches.
	fileSchema             = "inspected"
	maxIdleConnectionCount = 256
)

// idleConnections have no file attached. Opening and closing a connection maps and unmaps memory
// under one mutex for the whole process, for which all clusters of a campaign would queue.
var idleConnections = make(chan *sqlite3.Conn, maxIdleConnectionCount)

// visitFile calls visit while the database at the absolute path is attached read-only as fileSchema.
func visitFile(path string, visit func(*sqlite3.Conn) error) (err error) {
	connection, err := acquireConnection()
	if err != nil {
		return err
	}
	defer func() {
		if err != nil || !releaseConnection(connection) {
			connection.Close()
		}
	}()
	uri := url.URL{Scheme: "file", Path: path, RawQuery: "mode=ro&immutable=1"}
	if err := connection.Exec("ATTACH " + sqlite3.Quote(uri.String()) + " AS " + fileSchema); err != nil {
		return err
	}
	if err := visit(connection); err != nil {
		return err
	}
	return connection.Exec("DETACH " + fileSchema)
}

func acquireConnection() (*sqlite3.Conn, error) {
	select {
	case connection := <-idleConnections:
		return connection, nil
	default:
		return sqlite3.Open(":memory:")
	}
}

func releaseConnection(connection *sqlite3.Conn) (isKept bool) {
	select {
	case idleConnections <- connection:
		return true
	default:
		return false
	}
}
