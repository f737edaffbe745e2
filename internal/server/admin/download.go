package admin

import (
	"fmt"
	"io"
	"mime"
	"strconv"
	"strings"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/server/gateway"
)

// exportChunkBytes is a multiple of every page size.
const exportChunkBytes = 1 << 20

// limitOperations counts serve as an operation. With call.reserve, each attempt
// that ends in failure.NotOwner would keep its reservation until the call ends.
func (h *Handler) limitOperations(serve tenantHandler) tenantHandler {
	return func(c *gateway.Call, tenant Tenant) error {
		reserved, err := h.gateway.Limits.Operations.Reserve(c.GetScope(), 1)
		if err != nil {
			return err
		}
		defer reserved.Release()
		return serve(c, tenant)
	}
}

func (h *Handler) serveExport(c *gateway.Call, tenant Tenant) error {
	details := gateway.AuditDetails{"tenant_id": tenant.ID()}
	return h.gateway.AuditLog.RunAudited(c, details, func() error {
		view, err := tenant.Export(c.GetContext())
		if err != nil {
			return err
		}
		defer func() { _ = view.Close() }()
		details["txid"] = view.Position().Txid
		return writePages(c, view)
	})
}

// writePages withholds the last chunk unless the pages sum to the database
// checksum, so that a client never receives a complete but wrong file.
func writePages(c *gateway.Call, source chain.PageSource) error {
	position, pageSize := source.Position(), source.PageSize()
	size := int64(position.PageCount) * int64(pageSize)
	buffer := make([]byte, min(size, exportChunkBytes))
	var checksum chain.Checksum
	for pageNumber, remaining := uint32(1), size; remaining > 0; {
		chunk := buffer[:min(remaining, exportChunkBytes)]
		if err := source.ReadPages(c.GetContext(), pageNumber, chunk); err != nil {
			return err
		}
		checksum = checksum.Add(chain.SumPages(pageNumber, chunk, pageSize))
		pageNumber += uint32(len(chunk) / pageSize)
		if remaining -= int64(len(chunk)); remaining == 0 && checksum != position.Checksum {
			return fmt.Errorf("the pages of txid %d have checksum %s, expected %s", position.Txid, checksum, position.Checksum)
		}
		if c.Writer.StatusCode == 0 {
			setDatabaseHeaders(c, position, size)
		}
		if _, err := c.Writer.Write(chunk); err != nil {
			return err
		}
	}
	return nil
}

func (h *Handler) serveDownload(c *gateway.Call, tenant Tenant) error {
	point, err := c.GetPointParameter()
	if err != nil {
		return err
	}
	details := gateway.AuditDetails{"tenant_id": tenant.ID(), "point": point.String()}
	return h.gateway.AuditLog.RunAudited(c, details, func() error {
		file, position, err := tenant.RestoreToFile(c.GetContext(), point)
		if err != nil {
			return h.explainPointError(c.GetContext(), c, point, err)
		}
		defer func() { _ = file.Close() }()
		details["txid"] = position.Txid
		return writeRestoredFile(c, file, position)
	})
}

func writeRestoredFile(c *gateway.Call, file vfs.File, position chain.Position) error {
	size, err := file.Size()
	if err != nil {
		return err
	}
	setDatabaseHeaders(c, position, size)
	_, err = io.CopyBuffer(&c.Writer, io.NewSectionReader(file, 0, size), make([]byte, exportChunkBytes))
	return err
}

func setDatabaseHeaders(c *gateway.Call, position chain.Position, size int64) {
	header := c.Writer.Header()
	fileName := fmt.Sprintf("%s-%d.db", strings.Replace(c.TenantName, "id:", "id-", 1), position.Txid)
	header.Set("Content-Type", adminapi.SQLiteMediaType)
	header.Set("Content-Length", strconv.FormatInt(size, 10))
	header.Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": fileName}))
	header.Set("Cache-Control", "no-store")
	header.Set(adminapi.TxidHeader, strconv.FormatUint(uint64(position.Txid), 10))
	header.Set(adminapi.TimestampHeader, position.Time.String())
	header.Set(adminapi.ChecksumHeader, position.Checksum.String())
}
