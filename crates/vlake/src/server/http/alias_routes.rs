//! The handlers of the `aliases` resource.

use std::sync::Arc;

use axum::{Extension, Json};
use serde::Deserialize;
use serde_json::{Value, json};
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use vlake_api::*;
use vlake_core::Result;

use super::Services;
use super::alias_resolution::check_alias_table;
use super::extract::{EmptyBody, IdempotencyKey, JsonBody, PathParameters, TokenGrant};
use super::request_log::BodyTable;
use super::response::ApiResult;
use super::routes::{Context, Errors, KeyHeader};
use super::tokens::Grant;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
struct AliasPath {
    alias: String,
}

pub fn create_router() -> OpenApiRouter<Arc<Services>> {
    OpenApiRouter::new().routes(routes!(list_aliases)).routes(routes!(set_alias, delete_alias))
}

/// Lists the aliases that the token may use.
#[utoipa::path(
    get, path = "/v1/aliases",
    responses((status = 200, description = "OK", body = AliasList), Errors),
)]
async fn list_aliases(services: Context, grant: TokenGrant) -> ApiResult<Json<AliasList>> {
    let mut aliases = services.node.list_aliases().await?;
    aliases.retain(|it| grant.allows_table(&it.alias) && grant.allows_table(&it.table));
    Ok(Json(AliasList { aliases }))
}

/// Creates an alias, or points it to another table. Every later call through it reaches that table.
#[utoipa::path(
    put, path = "/v1/aliases/{alias}", params(AliasPath, KeyHeader),
    request_body = SetAliasRequest,
    responses((status = 200, description = "OK", body = Alias), Errors),
)]
async fn set_alias(
    services: Context,
    grant: TokenGrant,
    PathParameters(AliasPath { alias }): PathParameters<AliasPath>,
    IdempotencyKey(key): IdempotencyKey,
    JsonBody(SetAliasRequest { table }): JsonBody<SetAliasRequest>,
) -> (Extension<BodyTable>, ApiResult<Json<Alias>>) {
    let body_table = BodyTable::new(&table);
    let change = async {
        grant.check_table(&table)?;
        change_alias(&services, &grant, (&alias, Some(&table)), key).await?;
        Ok(Json(Alias { alias, table }))
    };
    (Extension(body_table), change.await)
}

/// Deletes an alias. Its table stays.
#[utoipa::path(
    delete, path = "/v1/aliases/{alias}", params(AliasPath, KeyHeader),
    responses((status = 200, description = "OK", body = Object), Errors),
)]
async fn delete_alias(
    services: Context,
    grant: TokenGrant,
    PathParameters(AliasPath { alias }): PathParameters<AliasPath>,
    IdempotencyKey(key): IdempotencyKey,
    _: EmptyBody,
) -> ApiResult<Json<Value>> {
    change_alias(&services, &grant, (&alias, None), key).await?;
    Ok(Json(json!({})))
}

/// A token that changed the alias of a foreign table would get the rows that are written through it.
async fn change_alias(
    services: &Services,
    grant: &Grant,
    (alias, table): (&str, Option<&str>),
    key: Option<String>,
) -> Result<()> {
    let authorize = |current_table: &str| check_alias_table(grant, alias, current_table);
    services.node.change_alias(alias, table, key, authorize).await
}
